package dev.tideline.objects;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Optional;

/** What a path led to at one moment. A program can set the time of modification, but neither that of change nor the inode. */
record FileStamp(boolean isFile, boolean isFolder, long size, FileTime modified, FileTime changed, long inode) {
    /** Empty if nothing is there. */
    static Optional<FileStamp> of(Path path, LinkOption... options) throws IOException {
        try {
            Map<String, Object> status = Files.readAttributes(
                    path, "unix:isRegularFile,isDirectory,size,lastModifiedTime,ctime,ino", options);
            return Optional.of(new FileStamp(
                    (Boolean) requireNonNull(status.get("isRegularFile")),
                    (Boolean) requireNonNull(status.get("isDirectory")),
                    (Long) requireNonNull(status.get("size")),
                    (FileTime) requireNonNull(status.get("lastModifiedTime")),
                    (FileTime) requireNonNull(status.get("ctime")),
                    (Long) requireNonNull(status.get("ino"))));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    /** A folder may have other entries, which sets both its times. Moving it away and back sets only that of change. */
    boolean isStill(FileStamp later) {
        return isFolder
                ? inode == later.inode && (changed.equals(later.changed) || !modified.equals(later.modified))
                : equals(later);
    }
}
