# A completion that lost to another encoder was told that a part had been replaced

**Found by** a model that tested live video.

**How it showed.** Under a redundant prefix, the 409 had the wrong message.

**Cause.** Every `OperationAborted` was taken for a replaced part, and tried four times.

**Fix.** Only that refusal is tried again, and any other is passed on. It costs nothing.

**Test.** “a completion that loses is told why” (since removed or renamed).
