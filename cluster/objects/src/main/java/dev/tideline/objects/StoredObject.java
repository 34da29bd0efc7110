package dev.tideline.objects;

/**
 * One version of a file.
 *
 * @param key its path beneath the store's root
 * @param version changes whenever its bytes do. Empty means whichever is there, so long as it has this size.
 */
public record StoredObject(String key, long size, String version) {}
