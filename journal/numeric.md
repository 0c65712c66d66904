# A real numeric

What PostgreSQL computes as `numeric` is computed by `internal/base/numeric`, and no longer imitated in float64 ([RB1](bugs/rb1-what-rounding-still-decides.md)).
