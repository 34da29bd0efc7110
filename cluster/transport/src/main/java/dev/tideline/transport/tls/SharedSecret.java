package dev.tideline.transport.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPoint;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.FixedPointCombMultiplier;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * Turns one secret into two keys, the same on every node. Nodes know one another by the first. The second is an
 * authority, with which each node signs the certificate that it shows to clients.
 */
final class SharedSecret {
    /** The public keys are no secret, and let anyone test guesses at leisure. So a password will not do. */
    private static final int SHORTEST = 32;

    private static final int FEWEST_DIFFERENT = 8;
    private static final String CURVE = "secp256r1";
    private static final X500Name AUTHORITY = new X500Name("CN=Tideline authority");
    private static final X500Name MEMBER = new X500Name("CN=Tideline member");
    private static final X500Name NODE = new X500Name("CN=Tideline node");

    /** Whoever has the secret can make new certificates, so expiry would protect nothing. */
    private static final Date VALID_FROM = Date.from(Instant.parse("2000-01-01T00:00:00Z"));

    private static final Date VALID_UNTIL = Date.from(Instant.parse("9999-12-31T23:59:59Z"));

    private final byte[] secret;

    SharedSecret(String secret) {
        if (secret.length() < SHORTEST || secret.chars().distinct().count() < FEWEST_DIFFERENT) {
            throw new IllegalArgumentException(
                    "The secret must be at least 32 random characters. Make one with: openssl rand -hex 32");
        }
        this.secret = secret.getBytes(UTF_8);
    }

    Credentials credentials(String host) {
        try {
            KeyPair member = derive("tideline member 1");
            KeyPair authority = derive("tideline authority 1");
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec(CURVE));
            KeyPair own = generator.generateKeyPair();
            X509Certificate membership = sign(draft(MEMBER, MEMBER, member.getPublic()), member);
            return new Credentials(
                    new Identity(member.getPrivate(), List.of(membership)),
                    Trust.holdersOf(member.getPublic()),
                    new Identity(own.getPrivate(), List.of(serverCertificate(own.getPublic(), host, authority))),
                    List.of(authorityCertificate(authority)));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("This JDK cannot make P-256 certificates", e);
        }
    }

    /** By FIPS 186-5, A.2.1: spare bits make the remainder's bias negligible. */
    private KeyPair derive(String purpose) throws GeneralSecurityException {
        byte[] bits = KDF.getInstance("HKDF-SHA256")
                .deriveData(HKDFParameterSpec.ofExtract().addIKM(secret).thenExpand(purpose.getBytes(UTF_8), 48));
        var curve = CustomNamedCurves.getByName(CURVE);
        BigInteger scalar = new BigInteger(1, bits)
                .mod(curve.getN().subtract(BigInteger.ONE))
                .add(BigInteger.ONE);
        var point =
                new FixedPointCombMultiplier().multiply(curve.getG(), scalar).normalize();

        AlgorithmParameters parameters = AlgorithmParameters.getInstance("EC");
        parameters.init(new ECGenParameterSpec(CURVE));
        ECParameterSpec spec = parameters.getParameterSpec(ECParameterSpec.class);
        ECPoint publicPoint = new ECPoint(
                point.getAffineXCoord().toBigInteger(), point.getAffineYCoord().toBigInteger());
        KeyFactory keys = KeyFactory.getInstance("EC");
        return new KeyPair(
                keys.generatePublic(new ECPublicKeySpec(publicPoint, spec)),
                keys.generatePrivate(new ECPrivateKeySpec(scalar, spec)));
    }

    private static X509Certificate authorityCertificate(KeyPair authority)
            throws GeneralSecurityException, IOException, OperatorCreationException {
        var keyId = new JcaX509ExtensionUtils().createSubjectKeyIdentifier(authority.getPublic());
        return sign(
                draft(AUTHORITY, AUTHORITY, authority.getPublic())
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
                        .addExtension(Extension.subjectKeyIdentifier, false, keyId),
                authority);
    }

    private static X509Certificate serverCertificate(PublicKey key, String host, KeyPair authority)
            throws GeneralSecurityException, IOException, OperatorCreationException {
        GeneralName[] names = Stream.of(host, "localhost", "127.0.0.1")
                .distinct()
                .map(name ->
                        new GeneralName(IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
                .toArray(GeneralName[]::new);
        var signerId = new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.getPublic());
        return sign(
                draft(AUTHORITY, NODE, key)
                        .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                        .addExtension(
                                Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                        .addExtension(Extension.authorityKeyIdentifier, false, signerId),
                authority);
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, PublicKey key) {
        BigInteger serial = new BigInteger(127, new SecureRandom());
        return new JcaX509v3CertificateBuilder(issuer, serial, VALID_FROM, VALID_UNTIL, subject, key);
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, KeyPair signer)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer.getPrivate())));
    }
}
