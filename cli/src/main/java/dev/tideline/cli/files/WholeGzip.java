package dev.tideline.cli.files;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Reads all of a gzip file, or fails. The JDK takes a later member whose header is damaged for the end of the file, and
 * says nothing of the rows that it leaves out.
 */
final class WholeGzip extends GZIPInputStream {
    private static final int TRAILER_BYTES = 8;

    private final FileChannel file;

    /** Where in the file the inflater's input ends. */
    private long inputEnd;

    private boolean checked;

    WholeGzip(FileChannel file) throws IOException {
        super(Channels.newInputStream(file), 1 << 16);
        this.file = file;
    }

    @Override
    protected void fill() throws IOException {
        super.fill();
        inputEnd = file.position();
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        int count = super.read(target, offset, length);
        if (count < 0 && !checked) {
            checked = true;
            requireOnlyPaddingFrom(inputEnd - inf.getRemaining() + TRAILER_BYTES);
        }
        return count;
    }

    /** Tapes and some archivers pad a file with zeros. */
    private void requireOnlyPaddingFrom(long end) throws IOException {
        InputStream rest = new BufferedInputStream(Channels.newInputStream(file.position(end)));
        for (int next; (next = rest.read()) >= 0; ) {
            if (next != 0) {
                throw new ZipException("it is damaged or cut short at byte " + end);
            }
        }
    }
}
