/** The drill's readers and writers. */
package dev.tideline.drill.clients;
