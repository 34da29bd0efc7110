package dev.tideline.objects;

import java.io.IOException;

/** The version that was asked for has been replaced or deleted. Trying again does not help. */
public final class ObjectChangedException extends IOException {
    public ObjectChangedException(String url) {
        super(url + " was changed or deleted while it was being read");
    }
}
