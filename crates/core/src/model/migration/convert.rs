//! Declaring the frozen copy of a type, and converting it field by field.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardwright_api::{PageKey, PagedMap};

/// Becomes its counterpart in the next format.
pub(super) trait Upgrade<Next> {
    fn upgrade(self) -> Next;
}

impl<Old: Upgrade<Next>, Next> Upgrade<Option<Next>> for Option<Old> {
    fn upgrade(self) -> Option<Next> {
        self.map(Old::upgrade)
    }
}

impl<Old: Upgrade<Next>, Next> Upgrade<Vec<Next>> for Vec<Old> {
    fn upgrade(self) -> Vec<Next> {
        self.into_iter().map(Old::upgrade).collect()
    }
}

impl<Old: Upgrade<Next>, Next> Upgrade<Box<Next>> for Box<Old> {
    fn upgrade(self) -> Box<Next> {
        Box::new(Old::upgrade(*self))
    }
}

impl<Old: Upgrade<Next>, Next> Upgrade<Arc<Next>> for Box<Old> {
    fn upgrade(self) -> Arc<Next> {
        Arc::new(Old::upgrade(*self))
    }
}

impl<K: Ord, Old: Upgrade<Next>, Next> Upgrade<BTreeMap<K, Next>> for BTreeMap<K, Old> {
    fn upgrade(self) -> BTreeMap<K, Next> {
        self.into_iter().map(|(key, old)| (key, old.upgrade())).collect()
    }
}

impl<K: PageKey + Clone, Old: Upgrade<Next>, Next: Clone> Upgrade<PagedMap<K, Next>>
    for BTreeMap<K, Old>
{
    fn upgrade(self) -> PagedMap<K, Next> {
        self.into_iter().map(|(key, old)| (key, old.upgrade())).collect()
    }
}

/// Declares types as a format stored them, and how each becomes the type that follows `=>`.
///
/// A field is kept as it is, unless `[old]` precedes it: then it holds frozen types, which are upgraded.
/// Such a field has `Box` in place of `Arc`. After a struct, `with { field: value }` gives the fields
/// that it lacked, whose values may use the others. The fields of a tuple variant need names too.
macro_rules! frozen {
    ($($kind:ident $name:ident => $next:path { $($body:tt)* } $(with $added:tt)?;)*) => {
        $(frozen!(@$kind $name $next { $($body)* } $($added)?);)*
    };
    (@field $field:ident) => { $field };
    (@field $field:ident old) => { $field.upgrade() };
    (
        @struct $name:ident $next:path { $($([$old:ident])? $field:ident: $type:ty),* $(,)? }
        $({ $($added:ident: $value:expr),* $(,)? })?
    ) => {
        #[derive(serde::Deserialize)]
        pub(super) struct $name { $($field: $type),* }

        impl Upgrade<$next> for $name {
            fn upgrade(self) -> $next {
                type Next = $next;
                let $name { $($field),* } = self;
                Next { $($($added: $value,)*)? $($field: frozen!(@field $field $($old)?)),* }
            }
        }
    };
    (
        @enum $name:ident $next:path {$(
            $variant:ident
            $(($($([$old:ident])? $item:ident: $item_type:ty),*))?
            $({ $($([$old_field:ident])? $field:ident: $type:ty),* $(,)? })?
        ),* $(,)?}
    ) => {
        #[derive(serde::Deserialize)]
        pub(super) enum $name { $($variant $(($($item_type),*))? $({ $($field: $type),* })?),* }

        impl Upgrade<$next> for $name {
            fn upgrade(self) -> $next {
                type Next = $next;
                match self {$(
                    $name::$variant $(($($item),*))? $({ $($field),* })? => Next::$variant
                        $(($(frozen!(@field $item $($old)?)),*))?
                        $({ $($field: frozen!(@field $field $($old_field)?)),* })?
                ),*}
            }
        }
    };
}

pub(super) use frozen;
