/** Starts real Kafka brokers on this machine, and sends them messages. It is no part of the product. */
package dev.tideline.broker;
