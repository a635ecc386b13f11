//! Workloads against any S3 endpoints, every answer verified.
