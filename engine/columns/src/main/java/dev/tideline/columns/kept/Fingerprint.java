package dev.tideline.columns.kept;

import dev.tideline.columns.LittleEndian;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** 128 bits of a cryptographic hash, which stand for all that went into it. */
public record Fingerprint(long high, long low) {
    public static Fingerprint of(byte[] bytes) {
        try {
            byte[] hash = MessageDigest.getInstance("SHA-256").digest(bytes);
            return new Fingerprint(LittleEndian.getLong(hash, 0), LittleEndian.getLong(hash, Long.BYTES));
        } catch (NoSuchAlgorithmException impossible) {
            throw new AssertionError(impossible);
        }
    }
}
