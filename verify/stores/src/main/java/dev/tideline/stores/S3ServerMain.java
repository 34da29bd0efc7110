package dev.tideline.stores;

import java.net.URI;
import java.util.Properties;
import org.gaul.s3proxy.AuthenticationType;
import org.gaul.s3proxy.S3Proxy;
import org.jclouds.ContextBuilder;
import org.jclouds.blobstore.BlobStoreContext;

/** Serves the folder that is its argument with S3Proxy. */
final class S3ServerMain {
    private S3ServerMain() {}

    public static void main(String[] arguments) throws Exception {
        Properties properties = new Properties();
        properties.setProperty("jclouds.filesystem.basedir", arguments[0]);
        S3Proxy server = S3Proxy.builder()
                .blobStore(ContextBuilder.newBuilder("filesystem-nio2")
                        .credentials("none", "none")
                        .overrides(properties)
                        .build(BlobStoreContext.class)
                        .getBlobStore())
                .endpoint(URI.create("http://127.0.0.1:0"))
                .awsAuthentication(AuthenticationType.AWS_V2_OR_V4, S3Server.ACCESS_KEY, S3Server.SECRET_KEY)
                .ignoreUnknownHeaders(true)
                .build();
        server.start();
        ServerProcess.serve(server.getPort());
    }
}
