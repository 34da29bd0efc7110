package dev.tideline.objects;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Sends a request, and repeats it while the store throttles, fails or stalls. */
record S3Requests(StoreAddress address) {
    private static final int MAX_ATTEMPTS = 9;
    private static final long FIRST_PAUSE_MILLIS = 25;
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final long SLOWEST_BYTES_PER_SECOND = 256 << 10;

    /** It follows no redirect and uses no proxy, so requests go only where an administrator said. */
    private static final HttpClient CLIENT = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(Duration.ofSeconds(3))
            .build();

    /** @param expectedBytes the size of the answer, if it is large */
    HttpResponse<byte[]> send(
            String method,
            String path,
            Map<String, String> query,
            Map<String, String> headers,
            byte[] body,
            int expectedBytes)
            throws IOException {
        Duration limit = PATIENCE.plusSeconds(((long) body.length + expectedBytes) / SLOWEST_BYTES_PER_SECOND);
        try {
            for (int attempt = 1; ; attempt++) {
                HttpRequest.Builder request = new S3Signature(address).request(method, path, query, body);
                headers.forEach(request::header);
                Future<HttpResponse<byte[]>> pending =
                        CLIENT.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
                String trouble;
                try {
                    HttpResponse<byte[]> response = pending.get(limit.toMillis(), TimeUnit.MILLISECONDS);
                    if (!isPassing(response.statusCode())) {
                        return response;
                    }
                    trouble = "HTTP " + response.statusCode();
                } catch (ExecutionException e) {
                    trouble = String.valueOf(e.getCause());
                } catch (TimeoutException _) {
                    trouble = "no answer in " + limit.toSeconds() + " s";
                } finally {
                    pending.cancel(true);
                }
                if (attempt == MAX_ATTEMPTS) {
                    throw new IOException(
                            "%s failed %d times for s3://%s: %s".formatted(address.endpoint(), attempt, path, trouble));
                }
                Thread.sleep(ThreadLocalRandom.current().nextLong(FIRST_PAUSE_MILLIS << attempt));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while waiting for s3://" + path);
        }
    }

    /** 409 answers one of two conditional writes that overlap. */
    private static boolean isPassing(int status) {
        return status == 408 || status == 409 || status == 429 || (status >= 500 && status != 501);
    }
}
