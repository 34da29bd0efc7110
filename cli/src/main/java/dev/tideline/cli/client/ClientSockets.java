package dev.tideline.cli.client;

import dev.tideline.server.wire.MessageWriter;
import dev.tideline.transport.tls.Credentials;
import dev.tideline.transport.tls.Pem;
import dev.tideline.transport.tls.Trust;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/** The client's end of TLS, by the URL's {@code sslmode} and {@code sslrootcert}, which mean what they do in psql. */
public final class ClientSockets {
    private static final int TLS_REQUEST = 80877103;

    private ClientSockets() {}

    /** Made on first use, since clients of an open cluster never need it. */
    private static final class Unverified {
        static final SSLSocketFactory SOCKETS = trusting(Trust.anyone());
    }

    public static SSLSocketFactory unverified() {
        return Unverified.SOCKETS;
    }

    /** The socket to speak on: an encrypted one, or the same one if both ends allow that. */
    static Socket negotiate(Socket plain, URI uri) throws IOException {
        String mode = Connections.sslMode(uri);
        if (mode.equals("disable")) {
            return plain;
        }
        new MessageWriter(plain.getOutputStream())
                .beginUntyped()
                .int32(TLS_REQUEST)
                .end()
                .flush();
        int answer = plain.getInputStream().read();
        if (answer == 'N' && mode.equals("prefer")) {
            return plain;
        }
        if (answer != 'S') {
            throw new IOException(answer < 0 ? "it hung up" : "it offers no TLS. To do without, add ?sslmode=disable");
        }
        SSLSocketFactory sockets = mode.startsWith("verify") ? verifying(uri) : unverified();
        SSLSocket socket = (SSLSocket) sockets.createSocket(plain, uri.getHost(), Connections.port(uri), true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setProtocols(new String[] {Credentials.PROTOCOL});
        parameters.setEndpointIdentificationAlgorithm(mode.equals("verify-full") ? "HTTPS" : null);
        socket.setSSLParameters(parameters);
        socket.startHandshake();
        return socket;
    }

    private static SSLSocketFactory verifying(URI uri) throws IOException {
        String file = Connections.option(uri, "sslrootcert")
                .orElseThrow(() -> new IllegalArgumentException("To verify a node, add sslrootcert=FILE to the URL."));
        return trusting(Trust.signedBy(Pem.readCertificates(Path.of(file))));
    }

    private static SSLSocketFactory trusting(TrustManager trust) {
        try {
            SSLContext context = SSLContext.getInstance(Credentials.PROTOCOL);
            context.init(null, new TrustManager[] {trust}, null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
