package dev.tideline.objects;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One request for a small file, and a multipart upload for a large one. It holds one part in memory. */
final class S3Upload extends ObjectUpload {
    /** S3 takes 10,000 parts, so a file may have 78 GiB. */
    private static final int PART_BYTES = 8 << 20;

    /** All that it takes to complete an upload, and to know its file. As a token, each is a line. */
    record Parts(String id, long bytes, List<String> tags) {
        static Parts decode(String token) {
            List<String> lines = token.lines().toList();
            return new Parts(lines.getFirst(), Long.parseLong(lines.get(1)), lines.subList(2, lines.size()));
        }

        String encode() {
            return id + "\n" + bytes + "\n" + String.join("\n", tags);
        }
    }

    private final S3Store store;
    private final String key;
    private final ByteArrayOutputStream part = new ByteArrayOutputStream();
    private final List<String> sentParts = new ArrayList<>();
    private long sentBytes;
    private @Nullable String uploadId;

    S3Upload(S3Store store, String key) {
        this.store = store;
        this.key = key;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            if (part.size() == PART_BYTES) {
                sendPart();
            }
            int count = Math.min(length - done, PART_BYTES - part.size());
            part.write(bytes, offset + done, count);
            done += count;
        }
    }

    @Override
    public int heldBytes() {
        return part.size();
    }

    private void sendPart() throws IOException {
        if (uploadId == null) {
            uploadId = store.beginEmptyUpload(key);
        }
        String number = Integer.toString(sentParts.size() + 1);
        String tag = S3Store.header(
                store.call("PUT", key, Map.of("partNumber", number, "uploadId", uploadId), part.toByteArray()), "ETag");
        sentParts.add(tag);
        sentBytes += part.size();
        part.reset();
    }

    @Override
    public void finish() throws IOException {
        if (uploadId == null) {
            store.call("PUT", key, Map.of(), part.toByteArray());
            return;
        }
        store.publish(key, sendRest());
        uploadId = null;
    }

    @Override
    public String leaveUnpublished() throws IOException {
        String token = sendRest();
        uploadId = null;
        return token;
    }

    private String sendRest() throws IOException {
        sendPart();
        return new Parts(Objects.requireNonNull(uploadId), sentBytes, sentParts).encode();
    }

    @Override
    public void close() throws IOException {
        if (uploadId != null) {
            store.abort(key, uploadId);
            uploadId = null;
        }
    }
}
