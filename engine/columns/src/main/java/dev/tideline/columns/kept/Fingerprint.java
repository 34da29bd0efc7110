package dev.tideline.columns.kept;

/** 128 bits of a cryptographic hash, which stand for all that went into it. */
public record Fingerprint(long high, long low) {}
