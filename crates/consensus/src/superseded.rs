//! Detecting that a later incarnation, or another machine, has taken over this server's id.

use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::set::SetView;
use shardwright_runtime::stop::Stop;

/// Whether a later incarnation has this server's id. It fails with [`Stop::Replaced`] if another
/// machine has it.
pub fn is_superseded(
    set_view: &SetView,
    me: ServerId,
    incarnation: Incarnation,
    cert_version: u64,
) -> Result<bool, Stop> {
    if set_view.catalog.addresses.get(&me).is_some_and(|known| known.cert_version > cert_version) {
        return Err(Stop::Replaced);
    }
    Ok(set_view.member(me).incarnation > incarnation)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shardwright_core::model::catalog::{Address, Standing};
    use shardwright_core::model::meta::ClusterMeta;
    use shardwright_erasure::Shape;

    use super::*;

    #[test]
    fn a_machine_does_not_try_to_win_its_id_back_from_a_later_cert_version() {
        let mut set_view = ClusterMeta::genesis(Shape::new(3).unwrap()).voters_set_view();
        let address = Address { at: "new:1".into(), standing: Standing::Moved, cert_version: 7 };
        Arc::make_mut(&mut set_view.catalog).addresses.insert(ServerId(1), address);
        Arc::make_mut(&mut Arc::make_mut(&mut set_view.set).members)[1].incarnation =
            Incarnation(2);
        let check = |me, incarnation, cert_version| {
            is_superseded(&set_view, ServerId(me), Incarnation(incarnation), cert_version)
        };
        assert_eq!(check(1, 1, 0), Err(Stop::Replaced));
        assert_eq!(check(1, 1, 7), Ok(true));
        assert_eq!(
            [check(1, 2, 7), check(1, 2, 8), check(0, 1, 0)],
            [Ok(false), Ok(false), Ok(false)]
        );
    }
}
