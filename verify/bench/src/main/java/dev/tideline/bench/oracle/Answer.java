package dev.tideline.bench.oracle;

import dev.tideline.bench.check.Digest;

/** A final result, with the times at which its query was sent and had ended, in nanoseconds on the driver's clock. */
public record Answer(OracleQuery query, Digest digest, long sent, long ended) {}
