/** Files outside the cluster, in a shared folder or on S3. Start at {@link dev.tideline.objects.ObjectStore}. */
package dev.tideline.objects;
