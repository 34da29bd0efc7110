package dev.tideline.server.wire;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.access.Verifier;
import java.io.ByteArrayOutputStream;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The server's half of one SCRAM-SHA-256 login (RFC 5802 and 7677), in which the password never crosses the network.
 * Under TLS a client may bind its proof to our certificate, so that nobody in between can pass it on.
 */
final class Scram {
    private static final String UNBOUND = "SCRAM-SHA-256";
    private static final String BOUND = "SCRAM-SHA-256-PLUS";
    private static final int NONCE_BYTES = 18;
    private static final Pattern CLIENT_FIRST =
            Pattern.compile("((?:[ny]|p=tls-server-end-point),,)(n=[^,]*,r=([^,]+).*)");
    private static final Pattern CLIENT_FINAL = Pattern.compile("(c=([^,]++),r=([^,]++).*),p=([A-Za-z0-9+/]{43}=)");
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Verifier verifier;
    private final String expectedBinding;
    private final String clientFirst;
    private final String nonce;

    /** @param certificateHash present under TLS */
    Scram(Verifier verifier, Optional<byte[]> certificateHash, String mechanism, String firstMessage) {
        Matcher first = match(CLIENT_FIRST, firstMessage);
        String header = first.group(1);
        boolean binds = header.startsWith("p");
        // "y" says that the client could bind but was told that we cannot. Someone has changed our offer.
        boolean wasMisled = header.startsWith("y") && certificateHash.isPresent();
        if (!mechanisms(certificateHash).contains(mechanism) || binds != mechanism.equals(BOUND) || wasMisled) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "the SCRAM mechanism is not one that was offered");
        }
        var binding = new ByteArrayOutputStream();
        binding.writeBytes(header.getBytes(UTF_8));
        binding.writeBytes(binds ? certificateHash.orElseThrow() : new byte[0]);
        this.verifier = verifier;
        this.expectedBinding = base64(binding.toByteArray());
        this.clientFirst = first.group(2);
        this.nonce = first.group(3) + base64(ScramFunctions.salt(NONCE_BYTES, RANDOM));
    }

    static List<String> mechanisms(Optional<byte[]> certificateHash) {
        return certificateHash.isPresent() ? List.of(BOUND, UNBOUND) : List.of(UNBOUND);
    }

    String challenge() {
        return "r=" + nonce + ",s=" + base64(verifier.salt()) + ",i=" + verifier.iterations();
    }

    /** Our proof, if the client's is good. */
    Optional<String> verify(String finalMessage) {
        Matcher last = match(CLIENT_FINAL, finalMessage);
        String transcript = clientFirst + "," + challenge() + "," + last.group(1);
        byte[] proof = Base64.getDecoder().decode(last.group(4));
        if (!ScramFunctions.verifyClientProof(SCRAM_SHA_256, proof, verifier.storedKey(), transcript)
                || !last.group(2).equals(expectedBinding)
                || !last.group(3).equals(nonce)) {
            return Optional.empty();
        }
        return Optional.of(
                "v=" + base64(ScramFunctions.serverSignature(SCRAM_SHA_256, verifier.serverKey(), transcript)));
    }

    private static Matcher match(Pattern pattern, String message) {
        Matcher matcher = pattern.matcher(message);
        if (!matcher.matches()) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
        }
        return matcher;
    }

    private static String base64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
