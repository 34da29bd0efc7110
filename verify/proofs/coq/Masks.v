(** Deleted rows stay in their files, and statistics stay as they were written. What was proved of a piece still holds. *)
From Tideline Require Import Ledger Frontiers.
From Tideline Require Outlook.

Section Masks.
  Context {A : Type}.

  (** A mask says which positions of a file are deleted. *)
  Fixpoint live (mask : nat -> bool) (file : list A) : list A :=
    match file with
    | [] => []
    | r :: rest => (if mask 0 then [] else [r]) ++ live (fun n => mask (S n)) rest
    end.

  Lemma live_all file : live (fun _ => false) file = file.
  Proof. induction file; simpl; congruence. Qed.

  (** A mask only grows, so a segment's rows only shrink. *)
  Lemma live_shrinks file : forall seen later : nat -> bool,
    (forall n, seen n = true -> later n = true) -> within (live later file) (live seen file).
  Proof.
    induction file as [|r file IH]; intros seen later Grows; [apply within_refl|].
    simpl; apply within_app; [|apply IH; auto].
    specialize (Grows 0); destruct (seen 0), (later 0); auto using within_refl, within_nil.
    now discriminate Grows.
  Qed.

  Lemma live_within mask file : within (live mask file) file.
  Proof. rewrite <- (live_all file) at 2; now apply live_shrinks. Qed.

  (** The catalog's test of a merge, a deal or a purge, as in SegmentRules.requireSameLiveRows. The successors have the
      rows that were live when their masks were made. If the counts still agree, they have just those that are live now. *)
  Theorem no_row_comes_back parts successors (seen now : nat -> bool) :
    (forall n, seen n = true -> now n = true) -> Permutation successors (live seen parts) ->
    length successors = length (live now parts) -> Permutation (live now parts) successors.
  Proof.
    intros Grows Made Count; apply within_length; [|lia].
    apply (within_trans _ (live seen parts)); [now apply live_shrinks | now apply within_same].
  Qed.
End Masks.

(** Statistics that are true of a file are true of its live rows. So [truthful] holds under any masks, and with it pruning,
    seals and every rule of the checker. *)
Theorem statistics_survive_deletes b mask file : holds b file -> holds b (live mask file).
Proof.
  intros [Inside Most]; split.
  - intros r R; now apply Inside, (within_incl _ _ (live_within mask file)).
  - intros test most Said; specialize (Most test most Said).
    destruct (live_within mask file) as [rest Rest%(same_filter test)%Permutation_length].
    rewrite filter_app, app_length in Rest; lia.
Qed.

(** A split names its mask, so all attempts at it agree, whatever is deleted while the query runs. *)
Theorem attempts_under_one_mask_are_honest (file : nat -> bag) (mask : nat -> nat -> bool) (attempts : list nat) :
  honest (fun piece => live (mask piece) (file piece)) (map (fun piece => (piece, live (mask piece) (file piece))) attempts).
Proof. now intros piece rows (attempt & [= <- <-] & _)%in_map_iff. Qed.

(** The bounds of a waiting total use a least count too. That must be lowered by as many as may be deleted, as in SplitRange.java. *)
Theorem outlook_survives_deletes b mask values (deleted : Z) :
  Outlook.fits b values -> (Z.of_nat (length values) - deleted <= Z.of_nat (length (live mask values)))%Z ->
  Outlook.fits
    (Outlook.Build_box (Z.max 0 (Outlook.least b - deleted)) (Outlook.most b) (Outlook.low b) (Outlook.high b))
    (live mask values).
Proof.
  intros [Count Within] Few; split; simpl.
  - destruct (live_within mask values) as [rest Rest%Permutation_length]; rewrite app_length in Rest; lia.
  - intros x X; now apply Within, (within_incl _ _ (live_within mask values)).
Qed.
