package dev.tideline.objects;

import java.nio.file.Path;
import java.util.Optional;

/**
 * Where a store is, and how to get in. Nothing is ever taken from the environment.
 *
 * @param url {@code file:///folder} or {@code s3://bucket/folder}, taken as written, with no escapes
 * @param endpoint for S3, such as {@code https://s3.eu-west-1.amazonaws.com}. It and the rest are empty for a folder.
 */
public record StoreAddress(String url, String endpoint, String region, String accessKey, String secretKey) {
    static final String FILE = "file://";
    static final String S3 = "s3://";

    /** @throws IllegalArgumentException with a message for the user */
    public StoreAddress {
        url = normalize(url);
        if (url.startsWith(S3)) {
            if (!endpoint.matches("https?://([\\w.-]+|\\[[0-9a-fA-F:]+])(:\\d{1,5})?")) {
                throw new IllegalArgumentException(
                        "S3 needs an endpoint with no path, such as https://s3.eu-west-1.amazonaws.com");
            }
            if (!region.matches("[\\w-]+") || !accessKey.matches("[!-~]+") || secretKey.isEmpty()) {
                throw new IllegalArgumentException("S3 needs a region, an access key and a secret key");
            }
        } else if (!(endpoint + region + accessKey + secretKey).isEmpty()) {
            throw new IllegalArgumentException("A folder takes no endpoint, region or keys");
        }
    }

    public static StoreAddress folder(Path path) {
        return new StoreAddress(path.toAbsolutePath().normalize().toString(), "", "", "", "");
    }

    /** The one spelling of a URL. It may be a bare path, or have Hadoop's {@code s3a://} or {@code file:/}. */
    public static String normalize(String url) {
        String plain = url.replaceFirst("^s3[an]://", S3)
                .replaceFirst("^(file:(//)?)?/(?!/)", FILE + "/")
                .replaceFirst("/$", "");
        String scheme = plain.startsWith(S3) ? S3 : FILE + "/";
        if (!plain.startsWith(scheme) || (scheme.equals(S3) && !plain.matches("(?s)s3://[\\w.-]+(/.*)?"))) {
            throw new IllegalArgumentException("A URL must be s3://bucket/folder, or a folder's absolute path");
        }
        checkKey(plain.substring(scheme.length()));
        return plain;
    }

    static String checkKey(String key) {
        for (String step : key.split("/", -1)) {
            if (step.isEmpty() || step.equals(".") || step.equals("..") || step.indexOf(0) >= 0) {
                throw new IllegalArgumentException("The path \"" + key + "\" has an empty step, \".\" or \"..\"");
            }
        }
        return key;
    }

    /** Its root, unless it is on S3. */
    public Optional<Path> path() {
        return url.startsWith(FILE) ? Optional.of(Path.of(url.substring(FILE.length()))) : Optional.empty();
    }

    /** For an address on S3, the root of its bucket, with the same keys. */
    public StoreAddress wholeBucket() {
        return new StoreAddress(
                S3 + url.substring(S3.length()).split("/", 2)[0], endpoint, region, accessKey, secretKey);
    }

    /** The key that a URL has here, if it lies beneath the root. That of the root itself is empty. */
    public Optional<String> keyOf(String other) {
        String plain = normalize(other);
        if (plain.equals(url)) {
            return Optional.of("");
        }
        return plain.startsWith(url + "/") ? Optional.of(plain.substring(url.length() + 1)) : Optional.empty();
    }

    public String urlOf(String key) {
        return key.isEmpty() ? url : url + "/" + key;
    }

    /** Leaves out the keys, so that no log can have them. */
    @Override
    public String toString() {
        return url;
    }
}
