package dev.tideline.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A bucket, or a folder in one, of any store that speaks S3. */
record S3Store(StoreAddress address, Duration deadline) implements ObjectStore {
    static final byte[] NO_BODY = {};
    private static final int NOT_FOUND = 404;
    private static final int PRECONDITION_FAILED = 412;
    private static final int BAD_RANGE = 416;
    private static final int MOST_PAGES_FOR_NAMES = 50;
    private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w+)</Code>");
    private static final Set<String> PASSING_ERRORS =
            Set.of("InternalError", "RequestTimeout", "ServiceUnavailable", "SlowDown");

    @Override
    public ObjectStore within(Duration deadline) {
        return new S3Store(address, deadline);
    }

    @Override
    public Optional<StoredObject> find(String key) throws IOException {
        HttpResponse<byte[]> response = send("HEAD", path(key), Map.of(), Map.of(), NO_BODY, 0);
        if (response.statusCode() == NOT_FOUND) {
            return Optional.empty();
        }
        requireSuccess(key, response);
        return Optional.of(new StoredObject(
                key, Long.parseLong(header(response, "Content-Length")), unquoted(header(response, "ETag"))));
    }

    @Override
    public List<StoredObject> list(String folder) throws IOException {
        List<StoredObject> found = new ArrayList<>();
        listPages(folder, Map.of(), (files, _, _) -> {
            found.addAll(files);
            return true;
        });
        found.sort(Comparator.comparing(StoredObject::key));
        return found;
    }

    @Override
    public boolean hasName(String folder, Predicate<String> isWanted) throws IOException {
        AtomicBoolean found = new AtomicBoolean();
        listPages(folder, Map.of("delimiter", "/"), (files, subfolders, number) -> {
            if (number > MOST_PAGES_FOR_NAMES) {
                throw new RequestRefusedException(
                        "%s has over %d pages of names".formatted(address.urlOf(folder), MOST_PAGES_FOR_NAMES));
            }
            found.set(Stream.concat(files.stream().map(StoredObject::key), subfolders.stream())
                    .map(key -> key.substring(folder.isEmpty() ? 0 : folder.length() + 1))
                    .anyMatch(isWanted));
            return !found.get();
        });
        return found.get();
    }

    private interface PageReader {
        /** Returns whether it wants another. */
        boolean take(List<StoredObject> files, List<String> subfolders, int number) throws IOException;
    }

    private void listPages(String folder, Map<String, String> parameters, PageReader reader) throws IOException {
        String[] bucketAndRoot = (root() + "/").split("/", 2);
        Map<String, String> query = new HashMap<>(Map.of(
                "list-type",
                "2",
                "encoding-type",
                "url",
                "prefix",
                bucketAndRoot[1] + (folder.isEmpty() ? "" : StoreAddress.checkKey(folder) + "/")));
        query.putAll(parameters);
        for (int number = 1; ; number++) {
            HttpResponse<byte[]> response = send("GET", bucketAndRoot[0], query, Map.of(), NO_BODY, 0);
            requireSuccess(folder, response);
            S3Document page = S3Document.parse(response.body());
            boolean isEscaped = page.find("EncodingType").isPresent();
            UnaryOperator<String> plain = key -> isEscaped ? URLDecoder.decode(key, UTF_8) : key;
            List<StoredObject> files = new ArrayList<>();
            for (S3Document entry : page.all("Contents")) {
                String key = plain.apply(entry.text("Key"));
                // Some writers mark a folder with an empty object.
                if (!key.endsWith("/") && !key.endsWith("_$folder$")) {
                    files.add(new StoredObject(
                            key.substring(bucketAndRoot[1].length()),
                            Long.parseLong(entry.text("Size")),
                            unquoted(entry.find("ETag").orElse(""))));
                }
            }
            List<String> subfolders = new ArrayList<>();
            for (S3Document entry : page.all("CommonPrefixes")) {
                subfolders.add(plain.apply(entry.text("Prefix")).substring(bucketAndRoot[1].length()));
            }
            if (!reader.take(files, subfolders, number) || !Boolean.parseBoolean(page.text("IsTruncated"))) {
                return;
            }
            query.put("continuation-token", page.text("NextContinuationToken"));
        }
    }

    @Override
    public byte[] read(StoredObject object, long offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, object.size());
        if (length == 0) {
            return NO_BODY;
        }
        String range = offset + "-" + (offset + length - 1);
        HttpResponse<byte[]> response =
                send("GET", path(object.key()), Map.of(), Map.of("Range", "bytes=" + range), NO_BODY, length);
        if (response.statusCode() != NOT_FOUND && response.statusCode() != BAD_RANGE) {
            requireSuccess(object.key(), response);
            if (header(response, "Content-Range").equals("bytes " + range + "/" + object.size())
                    && response.body().length == length
                    && (object.version().isEmpty() || object.version().equals(unquoted(header(response, "ETag"))))) {
                return response.body();
            }
        }
        throw new ObjectChangedException(address.urlOf(object.key()));
    }

    @Override
    public ObjectUpload upload(String key) {
        return new S3Upload(this, StoreAddress.checkKey(key));
    }

    @Override
    public void publish(String key, String token) throws IOException {
        S3Upload.Parts upload = S3Upload.Parts.decode(token);
        String parts = IntStream.range(0, upload.tags().size())
                .mapToObj(index -> "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>"
                        .formatted(index + 1, upload.tags().get(index)))
                .collect(Collectors.joining("", "<CompleteMultipartUpload>", "</CompleteMultipartUpload>"));
        HttpResponse<byte[]> response =
                send("POST", path(key), Map.of("uploadId", upload.id()), Map.of(), parts.getBytes(UTF_8), 0);
        // An attempt whose answer was lost has used the upload up.
        if (errorCode(response).equals("NoSuchUpload")
                && find(key).filter(file -> file.size() == upload.bytes()).isPresent()) {
            return;
        }
        requireSuccess(key, response);
        // A failure may come with the status 200, and then has no tag.
        S3Document.parse(response.body()).text("ETag");
    }

    @Override
    public void discard(String key, String token) throws IOException {
        abort(key, S3Upload.Parts.decode(token).id());
    }

    @Override
    public void abort(String key, String uploadId) throws IOException {
        HttpResponse<byte[]> response = send("DELETE", path(key), Map.of("uploadId", uploadId), Map.of(), NO_BODY, 0);
        if (response.statusCode() != NOT_FOUND) {
            requireSuccess(key, response);
        }
    }

    @Override
    public String beginEmptyUpload(String key) throws IOException {
        return S3Document.parse(
                        call("POST", key, Map.of("uploads", ""), NO_BODY).body())
                .text("UploadId");
    }

    @Override
    public List<String> uploadsTo(String key) throws IOException {
        String[] bucketAndKey = path(key).split("/", 2);
        Map<String, String> query = new HashMap<>(Map.of("uploads", "", "prefix", bucketAndKey[1]));
        List<String> ids = new ArrayList<>();
        for (boolean hasMore = true; hasMore; ) {
            HttpResponse<byte[]> response = send("GET", bucketAndKey[0], query, Map.of(), NO_BODY, 0);
            requireSuccess(key, response);
            S3Document page = S3Document.parse(response.body());
            int before = ids.size();
            for (S3Document upload : page.all("Upload")) {
                if (upload.text("Key").equals(bucketAndKey[1])) {
                    ids.add(upload.text("UploadId"));
                }
            }
            hasMore = ids.size() > before && Boolean.parseBoolean(page.text("IsTruncated"));
            if (hasMore) {
                query.putAll(Map.of("key-marker", bucketAndKey[1], "upload-id-marker", ids.getLast()));
            }
        }
        return ids;
    }

    @Override
    public void discardUnpublished(String folder) throws IOException {
        String[] bucketAndRoot = (root() + "/").split("/", 2);
        for (boolean hasMore = true; hasMore; ) {
            HttpResponse<byte[]> response = send(
                    "GET",
                    bucketAndRoot[0],
                    Map.of("uploads", "", "prefix", bucketAndRoot[1] + StoreAddress.checkKey(folder) + "/"),
                    Map.of(),
                    NO_BODY,
                    0);
            requireSuccess(folder, response);
            S3Document page = S3Document.parse(response.body());
            for (S3Document upload : page.all("Upload")) {
                abort(upload.text("Key").substring(bucketAndRoot[1].length()), upload.text("UploadId"));
            }
            hasMore = Boolean.parseBoolean(page.text("IsTruncated"));
        }
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) throws IOException {
        HttpResponse<byte[]> response = send("PUT", path(key), Map.of(), Map.of("If-None-Match", "*"), bytes, 0);
        if (response.statusCode() == PRECONDITION_FAILED) {
            // It may be our own, if the answer to an earlier attempt was lost.
            return get(key).filter(there -> Arrays.equals(there, bytes)).isPresent();
        }
        requireSuccess(key, response);
        return true;
    }

    @Override
    public void delete(String key) throws IOException {
        call("DELETE", key, Map.of(), NO_BODY);
    }

    HttpResponse<byte[]> call(String method, String key, Map<String, String> query, byte[] body) throws IOException {
        HttpResponse<byte[]> response = send(method, path(key), query, Map.of(), body, 0);
        requireSuccess(key, response);
        return response;
    }

    /** @param expectedBytes the size of the answer, if it is large */
    private HttpResponse<byte[]> send(
            String method,
            String path,
            Map<String, String> query,
            Map<String, String> headers,
            byte[] body,
            int expectedBytes)
            throws IOException {
        return PatientHttp.send(
                "s3://" + path + " at " + address.endpoint(),
                (long) body.length + expectedBytes,
                deadline,
                () -> {
                    HttpRequest.Builder request = new S3Signature(address).request(method, path, query, body);
                    headers.forEach(request::header);
                    return request;
                },
                response -> PASSING_ERRORS.contains(errorCode(response)));
    }

    /** Empty if there is none. The answer to a POST may begin with the status 200, and then report an error. */
    private static String errorCode(HttpResponse<byte[]> response) {
        if (response.statusCode() / 100 == 2 && !response.request().method().equals("POST")) {
            return "";
        }
        Matcher code = ERROR_CODE.matcher(new String(response.body(), UTF_8));
        return code.find() ? code.group(1) : "";
    }

    static String header(HttpResponse<byte[]> response, String name) throws IOException {
        return response.headers().firstValue(name).orElseThrow(() -> new IOException("S3's answer has no " + name));
    }

    /** Only the error's code is passed on, since the rest may quote the access key. */
    private void requireSuccess(String key, HttpResponse<byte[]> response) throws IOException {
        if (response.statusCode() / 100 != 2) {
            String reason = ("HTTP " + response.statusCode() + " " + errorCode(response)).strip();
            throw response.statusCode() == 403
                    ? new AccessDeniedException(address.urlOf(key), null, reason)
                    : new RequestRefusedException(address.urlOf(key) + ": " + reason);
        }
    }

    private String root() {
        return address.url().substring(StoreAddress.S3.length());
    }

    /** Other programs may have written a key with two slashes in a row. */
    private String path(String key) {
        StoreAddress.checkKey(key.replaceAll("^/+|(?<=/)/+", ""));
        return root() + "/" + key;
    }

    private static String unquoted(String tag) {
        return tag.replace("\"", "");
    }
}
