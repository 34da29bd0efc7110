package dev.tideline.server.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** The server's half of SCRAM-SHA-256 (RFC 5802 and 7677), in which the password never crosses the network. */
final class Scram {
    static final String MECHANISM = "SCRAM-SHA-256";

    private static final int ITERATIONS = 4096;
    private static final int KEY_BYTES = 32;
    private static final Pattern CLIENT_FIRST = Pattern.compile("([ny],,)(n=[^,]*,r=([^,]+).*)");
    private static final Pattern CLIENT_FINAL = Pattern.compile("(c=([^,]+),r=([^,]+).*),p=([A-Za-z0-9+/]{43}=)");

    private final SecureRandom random = new SecureRandom();
    private final byte[] salt = randomBytes();
    private final byte[] storedKey;
    private final byte[] serverKey;

    Scram(String password) {
        char[] normalized = Normalizer.normalize(password, Normalizer.Form.NFKC).toCharArray();
        try {
            byte[] salted = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(new PBEKeySpec(normalized, salt, ITERATIONS, KEY_BYTES * Byte.SIZE))
                    .getEncoded();
            storedKey = digest(sign(salted, "Client Key"));
            serverKey = sign(salted, "Server Key");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** One client's attempt. */
    final class Exchange {
        private final String header;
        private final String clientFirst;
        private final String nonce;

        Exchange(String firstMessage) {
            Matcher first = match(CLIENT_FIRST, firstMessage);
            header = first.group(1);
            clientFirst = first.group(2);
            nonce = first.group(3) + base64(randomBytes());
        }

        String challenge() {
            return "r=" + nonce + ",s=" + base64(salt) + ",i=" + ITERATIONS;
        }

        /** Checks the client's proof, and returns ours. */
        String verify(String finalMessage) {
            Matcher last = match(CLIENT_FINAL, finalMessage);
            String transcript = clientFirst + "," + challenge() + "," + last.group(1);
            try {
                byte[] clientKey = Base64.getDecoder().decode(last.group(4));
                byte[] signature = sign(storedKey, transcript);
                for (int i = 0; i < KEY_BYTES; i++) {
                    clientKey[i] ^= signature[i];
                }
                if (!MessageDigest.isEqual(digest(clientKey), storedKey)
                        || !last.group(2).equals(base64(header.getBytes(UTF_8)))
                        || !last.group(3).equals(nonce)) {
                    throw new SqlException(SqlState.INVALID_PASSWORD, "password authentication failed");
                }
                return "v=" + base64(sign(serverKey, transcript));
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private static Matcher match(Pattern pattern, String message) {
        Matcher matcher = pattern.matcher(message);
        if (!matcher.matches()) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
        }
        return matcher;
    }

    private byte[] randomBytes() {
        byte[] bytes = new byte[18];
        random.nextBytes(bytes);
        return bytes;
    }

    private static byte[] sign(byte[] key, String text) throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(key, "HmacSHA256"));
        return mac.doFinal(text.getBytes(UTF_8));
    }

    private static byte[] digest(byte[] bytes) throws GeneralSecurityException {
        return MessageDigest.getInstance("SHA-256").digest(bytes);
    }

    private static String base64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
