/** Reads topics with Kafka's own client, and turns their messages into rows. */
package dev.tideline.server.kafka;
