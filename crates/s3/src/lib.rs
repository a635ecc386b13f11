//! HTTP: S3, the log and status.
