package dev.tideline.server.access;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** What is kept in place of a password. It can check a login, but not make one. Its text form is PostgreSQL's. */
public record Verifier(int iterations, byte[] salt, byte[] storedKey, byte[] serverKey) {
    private static final int ITERATIONS = 4096;
    private static final int MOST_ITERATIONS = 1_000_000;
    private static final int SALT_BYTES = 16;
    private static final int LONGEST_PASSWORD = 65_535;
    /** Normalising a run of combining marks takes time that grows with its square, and cannot be cancelled. */
    private static final int MOST_BEYOND_ASCII = 1024;

    /** Any user may choose a verifier that takes a second to test, which cannot be stopped. Those are tested one at a time. */
    private static final Semaphore COSTLY_TURN = new Semaphore(1, true);

    private static final int LONGEST_WAIT_SECONDS = 8;

    private static final String PREFIX = "SCRAM-SHA-256$";
    private static final String KEY = "([A-Za-z0-9+/]{43}=)";
    private static final Pattern TEXT = Pattern.compile(
            "SCRAM-SHA-256\\$(\\d{1,7}):((?:[A-Za-z0-9+/]{4}){2,32}(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?)\\$" + KEY
                    + ":" + KEY);
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final byte[] NOBODYS_KEY = ScramFunctions.salt(32, RANDOM);

    /** From a password, or from the text form, which psql's {@code \password} sends so that no server sees the password. */
    public static Verifier of(String password) {
        return password.startsWith(PREFIX)
                ? parse(password)
                : of(password, ScramFunctions.salt(SALT_BYTES, RANDOM), ITERATIONS);
    }

    /** Of a password, even if that looks like the text form. Empty if it could not be one of Tideline's own. */
    static Optional<Verifier> ofText(String password) {
        return Optional.of(password)
                .filter(Verifier::isUsable)
                .map(text -> of(text, ScramFunctions.salt(SALT_BYTES, RANDOM), ITERATIONS));
    }

    /** Loads the classes that a login needs, which would take a slow node ten seconds. */
    public static void warmUp() {
        parse(decoy("nobody", newDecoyKey()).encode());
    }

    static String newDecoyKey() {
        return Base64.getEncoder().encodeToString(ScramFunctions.salt(32, RANDOM));
    }

    /** For a name that is no user's. It asks the same questions, with one salt for each name and key, and accepts nothing. */
    static Verifier decoy(String name, String key) {
        byte[] noise = ScramFunctions.hmac(SCRAM_SHA_256, key.getBytes(UTF_8), name.getBytes(UTF_8));
        return new Verifier(ITERATIONS, Arrays.copyOf(noise, SALT_BYTES), NOBODYS_KEY, NOBODYS_KEY);
    }

    /** For HTTP, where the password itself arrives. */
    public boolean accepts(String password) {
        if (iterations <= ITERATIONS) {
            return matches(password);
        }
        awaitCostlyTurn();
        try {
            return matches(password);
        } finally {
            COSTLY_TURN.release();
        }
    }

    private boolean matches(String password) {
        return isUsable(password) && MessageDigest.isEqual(of(password, salt, iterations).storedKey, storedKey);
    }

    private static void awaitCostlyTurn() {
        try {
            if (!COSTLY_TURN.tryAcquire(LONGEST_WAIT_SECONDS, TimeUnit.SECONDS)) {
                throw new SqlException(SqlState.RESOURCE_LIMIT, "Too many logins are waiting. Try again.");
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The login was cancelled.");
        }
    }

    public String encode() {
        Base64.Encoder base64 = Base64.getEncoder();
        return PREFIX + iterations + ":" + base64.encodeToString(salt) + "$" + base64.encodeToString(storedKey) + ":"
                + base64.encodeToString(serverKey);
    }

    private static Verifier of(String password, byte[] salt, int iterations) {
        if (!isUsable(password)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "A password has 1 to 65,535 characters, of which at most 1,024 may be outside ASCII.");
        }
        byte[] salted = salted(password.toCharArray(), salt, iterations);
        return new Verifier(
                iterations,
                salt,
                ScramFunctions.storedKey(SCRAM_SHA_256, ScramFunctions.clientKey(SCRAM_SHA_256, salted)),
                ScramFunctions.serverKey(SCRAM_SHA_256, salted));
    }

    private static boolean isUsable(String password) {
        return !password.isEmpty()
                && password.length() <= LONGEST_PASSWORD
                && password.codePoints()
                                .filter(character -> character > Byte.MAX_VALUE)
                                .count()
                        <= MOST_BEYOND_ASCII;
    }

    /** As in PostgreSQL, a password that SASLprep rejects, or of which it leaves nothing, is taken as it is. */
    private static byte[] salted(char[] password, byte[] salt, int iterations) {
        try {
            return ScramFunctions.saltedPassword(
                    SCRAM_SHA_256, StringPreparation.POSTGRESQL_PREPARATION, password, salt, iterations);
        } catch (IllegalArgumentException | IndexOutOfBoundsException rejected) {
            return saltedAsItIs(password, salt, iterations);
        }
    }

    private static byte[] saltedAsItIs(char[] password, byte[] salt, int iterations) {
        try {
            return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(new PBEKeySpec(password, salt, iterations, 256))
                    .getEncoded();
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    private static Verifier parse(String text) {
        Matcher parts = TEXT.matcher(text);
        int iterations = parts.matches() ? Integer.parseInt(parts.group(1)) : 0;
        if (iterations < ITERATIONS || iterations > MOST_ITERATIONS) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER, "This is not a SCRAM verifier of 4,096 to 1,000,000 iterations.");
        }
        Base64.Decoder base64 = Base64.getDecoder();
        return new Verifier(
                iterations,
                base64.decode(parts.group(2)),
                base64.decode(parts.group(3)),
                base64.decode(parts.group(4)));
    }
}
