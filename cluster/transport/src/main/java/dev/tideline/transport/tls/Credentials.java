package dev.tideline.transport.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.X509TrustManager;

/**
 * What a secured node shows, and whom it believes.
 *
 * @param toNodes shown to other nodes
 * @param peers accepts exactly the cluster's nodes
 * @param toClients shown on the SQL and HTTP ports
 * @param authorities what a client needs in order to verify {@code toClients}
 */
public record Credentials(
        Identity toNodes, X509TrustManager peers, Identity toClients, List<X509Certificate> authorities) {
    public static final String PROTOCOL = "TLSv1.3";

    /** @param host the name or address by which clients reach this node */
    public static Credentials fromSecret(String secret, String host) {
        return new SharedSecret(secret).credentials(host);
    }

    /** Whoever holds a certificate from this authority is a node, so it must sign nothing else. */
    public static Credentials fromFiles(Path certificate, Path key, Path authority) throws IOException {
        Identity identity = new Identity(Pem.readKey(key), Pem.readCertificates(certificate));
        List<X509Certificate> authorities = Pem.readCertificates(authority);
        return new Credentials(identity, Trust.signedBy(authorities), identity, authorities);
    }
}
