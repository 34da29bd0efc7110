package dev.tideline.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The names in a folder that COPY TO writes, and how a reader gets all of one COPY's files or none. */
public final class CopiedFolders {
    /** While this is there, the folder is nobody else's to write, and nobody reads it. */
    public static final String UNFINISHED = "_UNFINISHED";

    /** Written last. It names the files of the COPY that counts. */
    public static final String SUCCESS = "_SUCCESS";

    /** Other programs write a {@link #SUCCESS} too, with other contents or none. */
    private static final String RECORD_HEADING = "The files of one COPY:";

    private static final Pattern COPIED = Pattern.compile("(^|/)part-[0-9a-f-]{36}\\.parquet$");
    private static final int EQUAL_LISTINGS = 3;
    private static final int MOST_LISTINGS = 12;

    /** Gives data files in a fixed order, and fails if it meets {@linkplain #isMark a mark}. */
    public interface Listing<T> {
        List<T> files() throws IOException;
    }

    private CopiedFolders() {}

    public static String fileNameOf(UUID name) {
        return "part-" + name + ".parquet";
    }

    /** Whether a file's name is {@link #UNFINISHED}, or a {@link #markOf} one COPY. */
    public static boolean isMark(String name) {
        return name.equals(UNFINISHED) || name.startsWith(markOf(""));
    }

    /** Stands while that COPY publishes. No other deletes it, as one that wakes from a pause may delete {@link #UNFINISHED}. */
    public static String markOf(String copy) {
        return UNFINISHED + "-" + copy;
    }

    public static SqlException unfinished(String mark) {
        return new SqlException(SqlState.WRONG_STATE, mark + " shows that a COPY into its folder has not finished");
    }

    /** What {@link #SUCCESS} holds. */
    public static byte[] recordOf(List<String> keys) {
        return keys.stream()
                .map(key -> key.substring(key.lastIndexOf('/') + 1))
                .collect(Collectors.joining("\n", RECORD_HEADING + "\n", "\n"))
                .getBytes(UTF_8);
    }

    /** Whether COPY could have given a file this name, or this path. */
    public static boolean isCopied(String name) {
        return COPIED.matcher(name).find();
    }

    /**
     * A COPY that was taken for dead may wake, and put a file beside those of its successor. That cannot be told from one that a
     * user moved there, so it is neither read nor skipped.
     *
     * @param success the content of the folder's {@link #SUCCESS}
     * @param names of the files beside that
     */
    public static void requireOneCopy(String folder, byte[] success, List<String> names) {
        Set<String> recorded = new String(success, UTF_8).lines().collect(Collectors.toSet());
        for (String name : names) {
            if (recorded.contains(RECORD_HEADING) && isCopied(name) && !recorded.contains(name)) {
                throw new SqlException(
                        SqlState.WRONG_STATE,
                        ("%s/%s is not from the COPY that filled its folder. If a COPY that was given up left it, delete it."
                                        + " If it belongs there, delete %s.")
                                .formatted(folder, name, SUCCESS));
            }
        }
    }

    /**
     * A listing takes time, so it may have some of a COPY's files and miss the mark. Of three that agree, the first shows
     * that the mark had been made, and the second that it had gone again. So the third began with every file there.
     */
    public static <T> List<T> whole(Listing<T> listing, Function<T, String> path) throws IOException {
        List<String> before = List.of();
        int equal = 0;
        for (int count = 0; count < MOST_LISTINGS; count++) {
            List<T> files = listing.files();
            List<String> copied =
                    files.stream().map(path).filter(COPIED.asPredicate()).toList();
            equal = copied.equals(before) ? equal + 1 : 1;
            if (copied.isEmpty() || equal == EQUAL_LISTINGS) {
                return files;
            }
            before = copied;
        }
        throw new SqlException(
                SqlState.CONCURRENT_CHANGE, "The folder's files kept changing while they were listed. Try again.");
    }
}
