//! The work that is going on, for those who report on it.

use std::sync::Arc;

use parking_lot::Mutex;

/// It has a value only while the work that shows it goes on, even if that is dropped halfway.
pub struct Shown<T>(Mutex<Option<Arc<T>>>);

impl<T> Default for Shown<T> {
    fn default() -> Shown<T> {
        Shown(Mutex::new(None))
    }
}

impl<T> Shown<T> {
    /// The present value.
    pub fn get(&self) -> Option<Arc<T>> {
        self.0.lock().clone()
    }

    /// Shows a value for as long as `work` runs.
    pub async fn during<Work: Future>(&self, value: &Arc<T>, work: Work) -> Work::Output {
        struct Hide<'a, T>(&'a Shown<T>);
        impl<T> Drop for Hide<'_, T> {
            fn drop(&mut self) {
                *self.0.0.lock() = None;
            }
        }
        *self.0.lock() = Some(value.clone());
        let _hide = Hide(self);
        work.await
    }
}
